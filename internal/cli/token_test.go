package cli

import "testing"

func TestScopedTokenCommands(t *testing.T) {
	startSelectedCluster(t)
	const create, asAffiliate = "token create affiliate --role operator ", " --token-file affiliate.token"
	createTextFile(t, "affiliate.token", runCommandCases(t, []commandCase{{create + "--sites east --streams tier=national --max-mbps 10 --max-priority 0", 0, ""}}))
	runCommandCases(t, []commandCase{
		{"token list", 0, "sites east; streams tier=national; max_mbps 10; max_priority 0"},
		{"token create other --role operator --sites= --max-mbps 1", 2, "scope.sites has 0 selectors"},
		{"token create other --role operator --max-mbps 0", 2, "scope.max_mbps is 0"},
		{"token create other --role admin --sites east", 2, "for a token with a scope"},
		{"stream create news --source studio --receivers west --rate-mbps 8 --label tier=national --wait", 0, "active"},
		{"stream create sport --source studio --receivers west --rate-mbps 8 --label tier=national --wait", 0, "active"},
		{"stream update news --add-receivers east --output east=udp://127.0.0.1:6000 --wait" + asAffiliate, 0, "Source: (hidden)"},
		{"stream update sport --add-receivers east" + asAffiliate, 1, "would total 16 Mbit/s, must be at most max_mbps 10"},
		{"stream update news --remove-outputs east" + asAffiliate, 0, "State:"},
		{"stream update news --remove-receivers east --wait" + asAffiliate, 0, "State: active"},
		{"stream update sport --add-receivers east" + asAffiliate, 0, "State:"},
		{"stream delete news" + asAffiliate, 1, "cannot delete stream news"},
		{"stream list --json", 0, `"receivers": [ "west", "east" ]`},
	})
}
