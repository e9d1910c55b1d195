package endpoint

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func mustParse(t *testing.T, rawURL string, direction Direction) Endpoint {
	t.Helper()
	parsed, err := Parse(rawURL, direction)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestParseAcceptsCommonURLs(t *testing.T) {
	for _, test := range []struct {
		url        string
		direction  Direction
		isListener bool
		isExpected func(Endpoint) bool
	}{
		{"udp://127.0.0.1:5000", Input, true, func(e Endpoint) bool { return e.IP.IsLoopback() && e.Port == 5000 }},
		{"rtp://localhost:5004?pkt_size=1328", Output, false, func(e Endpoint) bool { return e.Scheme == SchemeUDP && e.IP.IsLoopback() }},
		{"udp://@:5000", Input, true, func(e Endpoint) bool { return e.Host == "" }},
		{"udp://decoder-1.example:5000/", Output, false, func(e Endpoint) bool { return e.Host == "decoder-1.example" && !e.IP.IsValid() }},
		{"udp://[ff02::1:3%25eth1]:5000?ttl=4", Output, false, func(e Endpoint) bool { return e.IP.Zone() == "eth1" && e.Socket.TTL == 4 }},
		{"udp://@232.1.1.1:5000?localaddr=192.0.2.1&sources=192.0.2.7,192.0.2.8", Input, true, func(e Endpoint) bool {
			return e.Sources.Allows(netip.MustParseAddr("::ffff:192.0.2.8")) && !e.Sources.Allows(e.Socket.LocalAddress)
		}},
		{"udp://192.0.2.1:5000?bitrate=8000000&burst_bits=100000&connect=1&dscp=46&buffer_size=-1&local_port=4000", Output, false, func(e Endpoint) bool {
			return e.Socket == SocketOptions{TTL: DefaultTTL, TOS: 0xB8, LocalPort: 4000} && e.BufferSize == 0
		}},
		{"udp://:5000?adapter=192.0.2.1&block=192.0.2.7", Input, true, func(e Endpoint) bool {
			return e.Host == "192.0.2.1" && e.Sources.Allows(e.IP) && !e.Sources.Allows(netip.MustParseAddr("192.0.2.7"))
		}},
		{"srt://:9000?mss=1300&maxbw=-1&rcvbuf=12058624&iptos=0xB8&pbkeylen=0&latency=-1&tlpktdrop=0", Input, true, func(e Endpoint) bool {
			return e.SRT.MSS == 1300 && e.Socket.TOS == 0xB8 && e.SRT.KeyLength == 16 && e.SRT.PeerLatency == 120*time.Millisecond
		}},
		{"srt://192.0.2.1:9000?bind=192.0.2.2:4000&packetfilter=fec,cols:10,rows:5", Output, false, func(e Endpoint) bool {
			return e.Socket.LocalPort == 4000 && e.Socket.LocalAddress.IsValid() && e.SRT.PacketFilter == "fec,cols:10,rows:5"
		}},
		{"srt://[::]:9000?ipv6only=0", Input, true, func(e Endpoint) bool { return e.Host == "" }},
		{"srt://:9000", Output, true, func(e Endpoint) bool { return e.SRT.PeerLatency == 120*time.Millisecond }},
		{"srt://192.0.2.1:9000?latency=200", Input, false, func(e Endpoint) bool { return e.SRT.ReceiveLatency == 200*time.Millisecond }},
		{"srt://[::1]:9000?mode=listener&latency=200000", Input, true, func(e Endpoint) bool { return e.SRT.PeerLatency == 200*time.Millisecond }},
		{"srt://192.0.2.1:9000?streamid=#!::r=cam,m=publish&passphrase=a+b%26c#456789&pbkeylen=32", Output, false, func(e Endpoint) bool {
			return e.SRT.StreamID == "#!::r=cam,m=publish" && e.SRT.Passphrase == "a+b&c#456789" && e.SRT.KeyLength == 32
		}},
	} {
		if parsed := mustParse(t, test.url, test.direction); parsed.IsListener() != test.isListener || !test.isExpected(parsed) {
			t.Errorf("%s: got %#v", test.url, parsed)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct {
		url       string
		direction Direction
		expected  string
	}{
		{"", Output, "must start with udp://"},
		{"http://127.0.0.1:80", Input, "must start with udp://"},
		{"udp://127.0.0.1", Input, "HOST:PORT"},
		{"udp://127.0.0.1:70000", Input, `port is "70000"`},
		{"udp://127.0.0.256:5000", Input, `host "127.0.0.256"`},
		{"udp://0.0.0.0:5000", Output, "needs the host"},
		{"udp://127.0.0.1:5000?tll=3", Output, `unknown option "tll"`},
		{"udp://127.0.0.1:5000?ttl=300", Output, `option ttl is "300"`},
		{"udp://127.0.0.1:5000?sources=192.0.2.1", Output, "only where the gateway listens"},
		{"udp://127.0.0.1:5000?interface=lo", Input, "only to a multicast group"},
		{"udp://239.1.1.1:5000?sources=::1", Input, "different address families"},
		{"udp://127.0.0.1:5000\n", Input, "control character"},
		{"udp://" + strings.Repeat("a", MaxURLLength), Input, "the limit is 2048"},
		{"srt://:9000?mode=caller", Input, "needs the host"},
		{"srt://:9000?mode=rendezvous", Input, "must be listener or caller"},
		{"srt://:9000?passphrase=short", Input, "must have 10 to 79 bytes"},
		{"srt://:9000?passphrase=" + RedactedValue, Input, "send the real value"},
		{"srt://:9000?pbkeylen=20", Input, "must be 16, 24 or 32"},
		{"srt://239.1.1.1:9000", Input, "cannot use the multicast address"},
	} {
		if _, err := Parse(test.url, test.direction); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.60s: got error %v, expected %q", test.url, err, test.expected)
		}
	}
}

func TestPassphraseNeverAppears(t *testing.T) {
	for _, rawURL := range []string{
		"srt://:9000?passphrase=topsecret123&latency=200",
		"srt://:9000?streamid=#!::r=a&passphrase=#topsecret123",
		"srt://192.0.2.1:9000?streamid=#!::r=live,u=studio,s=topsecret",
		"srt://192.0.2.1:9000?srt_streamid=publish:live:studio:topsecret",
		"srt://192.0.2.1:9000?streamid=%23!::r=live%3Fsign=topsecret",
		"srt://192.0.2.1:9000?streamid=live?user=studio&token=topsecret",
		"srt://:0?passphrase=topsecret123",
		"srt://:9000?pasphrase=topsecret123",
		"srt://:9000?Password=topsecret123",
		"srt://:9000?passphrase=topsecret%zz",
		"srt://:9000?mode=listener?passphrase=topsecret123",
		"srt://:9000&passphrase=topsecret123",
		"udp://:9000?passphrase%3Dtopsecret123",
	} {
		parsed, err := ParseInput(rawURL)
		text := Redact(rawURL) + parsed.String()
		if err != nil {
			text += err.Error()
		}
		if strings.Contains(text, "topsecret") {
			t.Errorf("%s: the passphrase is in %q", rawURL, text)
		}
	}
}

func TestConflictsWith(t *testing.T) {
	for _, test := range []struct {
		a, b     string
		expected bool
	}{
		{"udp://127.0.0.1:5000", "rtp://localhost:5000", true},
		{"udp://127.0.0.1:5000", "udp://127.0.0.1:5001", false},
		{"udp://127.0.0.1:5000", "udp://127.0.0.2:5000", false},
		{"udp://0.0.0.0:5000", "udp://239.1.1.1:5000", true},
		{"udp://0.0.0.0:5000", "udp://[::]:5000", false},
		{"udp://:5000", "udp://[::1]:5000", true},
		{"udp://239.1.1.1:5000", "udp://239.1.1.2:5000", false},
		{"udp://239.1.1.1:5000", "udp://239.1.1.1:5000", false},
		{"udp://:5000", "srt://:5000?streamid=a", true},
		{"srt://127.0.0.1:5000", "srt://127.0.0.1:5000", false},
		{"srt://:5000?streamid=a", "srt://:5000?streamid=b", false},
		{"srt://:5000?streamid=a", "srt://:5000?streamid=b&latency=500", true},
		{"srt://:5000?streamid=a", "srt://:5000?streamid=#!::u=x,r=a", true},
		{"srt://:5000?streamid=a", "srt://:5000", true},
		{"srt://:5000?streamid=a", "srt://:5000?streamid=b&mss=1300", true},
		{"srt://:5000?streamid=#!::unit=1", "srt://:5000?streamid=#!::unit=2", false},
		{"srt://:5000?streamid=#!::unit=1", "srt://:5000?streamid=#!::name=cam1", true},
	} {
		a, b := mustParse(t, test.a, Input), mustParse(t, test.b, Input)
		if a.ConflictsWith(b) != test.expected || b.ConflictsWith(a) != test.expected {
			t.Errorf("%s and %s: expected conflict %t", test.a, test.b, test.expected)
		}
	}
}

func TestStreamIDAccepts(t *testing.T) {
	for _, test := range []struct {
		required, offered string
		expected          bool
	}{
		{"", "anything", true},
		{"cam1", "#!::u=studio,r=cam1", true},
		{"#!::r=cam1,m=publish", "cam1", true},
		{"#!::unit=1,name=cam1", "#!::name=cam1,unit=1,m=publish", true},
		{"#!::unit=1,name=cam1", "#!::unit=1,name=cam2", false},
		{"#!::unit=1,name=cam1", "", false},
		{"#!::r=cam1,u=studio", "#!::r=cam1,u=guest", false},
		{"cam1", "#!::r=cam2,r=cam1", false},
		{"#!::", "cam1", false},
		{"#!::r=", "", false},
		{"#!::m=publish", "cam1", false},
	} {
		if actual := ParseStreamID(test.required).Accepts(ParseStreamID(test.offered)); actual != test.expected {
			t.Errorf("%+v: result is %t", test, actual)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("udp://@[ff05::1]:5000?sources=::1&ttl=3")
	f.Add("srt://host:9000?streamid=#!::r=a&passphrase=0123456789")
	f.Fuzz(func(t *testing.T, rawURL string) {
		parsed, err := ParseInput(rawURL)
		if err != nil {
			return
		}
		if reparsed, _ := ParseInput(parsed.String()); reparsed.SRT.Passphrase != "" {
			t.Errorf("the redacted URL %q has a passphrase", parsed)
		}
	})
}
