package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

// apiFlags holds the flags of the commands that call the API.
type apiFlags struct {
	cluster    clusterFlags
	tokenFile  string
	timeout    time.Duration
	isJSON     bool
	isStale    bool
	isDryRun   bool
	shouldWait bool
}

// addTo adds the flags that every API command has.
func (f *apiFlags) addTo(cmd *cobra.Command) {
	f.addConnectionFlags(cmd, "the command")
	addJSONFlag(cmd, &f.isJSON)
}

// addConnectionFlags adds the flags of newClient. timeoutScope completes "time limit for".
func (f *apiFlags) addConnectionFlags(cmd *cobra.Command, timeoutScope string) {
	f.cluster.addTo(cmd)
	cmd.Flags().StringVar(&f.tokenFile, "token-file", "", "`file` with the bearer token (default token_file of cluster.json)")
	cmd.Flags().DurationVar(&f.timeout, "timeout", time.Minute, "time limit for "+timeoutScope)
}

// addReadFlags adds the flags of a command that changes nothing.
func (f *apiFlags) addReadFlags(cmd *cobra.Command) {
	f.addTo(cmd)
	cmd.Flags().BoolVar(&f.isStale, "stale", false, "read one replica's state, which needs no quorum and may be out of date")
}

// addChangeFlags adds the flags of a command that changes the cluster. waitCondition
// completes the sentence "return only when".
func (f *apiFlags) addChangeFlags(cmd *cobra.Command, waitCondition string) {
	f.addTo(cmd)
	cmd.Flags().BoolVar(&f.isDryRun, "dry-run", false, "report the result and change nothing")
	cmd.Flags().BoolVar(&f.shouldWait, "wait", false, "return only when "+waitCondition)
}

// waitUntilCommitted is the waitCondition of a change that is complete when it is acknowledged.
const waitUntilCommitted = "the change is committed (this command always does)"

// isWaiting reports whether the command must wait for the effect of its change.
func (f *apiFlags) isWaiting() bool { return f.shouldWait && !f.isDryRun }

// wrapWaitError returns the error of a wait that follows a committed change, or nil. It does not
// wrap err, because the problem of a read, such as no-quorum, would state that the change had no effect.
func wrapWaitError(err error) error {
	if err == nil {
		return nil
	}
	return api.NewProblem(api.ProblemUnknownOutcome, "the change is committed, and --wait has failed: %v", err)
}

// getResultVerb returns the verb of a sentence that states the result of a change.
func (f *apiFlags) getResultVerb() string {
	if f.isDryRun {
		return "would be"
	}
	return "is"
}

// newClient returns a client for the selected cluster. The caller must close it.
func (f *apiFlags) newClient(cmd *cobra.Command) (*client.Client, error) {
	if f.timeout <= 0 {
		return nil, newUsageError("--timeout is %v, must be positive", f.timeout)
	}
	cluster, err := f.cluster.loadConfig()
	if err != nil {
		return nil, err
	}
	if f.tokenFile != "" {
		cluster.TokenFile = f.tokenFile
	}
	apiClient, err := client.New(cluster)
	if err != nil {
		return nil, wrapUsageError(err)
	}
	// By default an unreachable cluster is reported early. An explicit timeout extends the retries.
	if cmd.Flags().Changed("timeout") {
		apiClient = apiClient.WithRetryTimeout(f.timeout)
	}
	if f.isStale {
		apiClient = apiClient.WithStaleReads()
	}
	if f.isDryRun {
		apiClient = apiClient.WithDryRun()
	}
	return apiClient.WithStaleAnswerCallback(func() {
		cmd.PrintErrln("No manager that responds has a leader, so the answer may be out of date.")
	}), nil
}

// runAPICall runs call against the selected cluster, and writes its result to standard
// output as JSON or with writeText. With --json an error response is written there too.
func runAPICall[Result any](
	cmd *cobra.Command, flags *apiFlags,
	writeText func(io.Writer, Result) error,
	call func(context.Context, *client.Client) (Result, error),
) error {
	apiClient, err := flags.newClient(cmd)
	if err != nil {
		return err
	}
	defer apiClient.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), flags.timeout)
	defer cancel()

	result, err := call(ctx, apiClient)
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		if flags.isJSON {
			return errors.Join(err, writeJSON(cmd.OutOrStdout(), problem))
		}
		if problem.Refusal != nil {
			problem.Detail = cmp.Or(problem.Refusal.Message, problem.Detail) // formatRefusal has the rest, in local time.
		}
		return fmt.Errorf("%w%s", err, formatRefusal(problem.Refusal))
	}
	if err != nil {
		return err
	}
	if flags.isDryRun && cmd.Flags().Changed("dry-run") {
		cmd.PrintErrln("Dry run: nothing was changed.")
	}
	if flags.isJSON {
		return writeJSON(cmd.OutOrStdout(), result)
	}
	return writeText(cmd.OutOrStdout(), result)
}
