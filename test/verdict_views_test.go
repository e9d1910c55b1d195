package test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// scrapeManagers returns the metrics of every manager that answers.
func scrapeManagers(cluster *harness.Cluster) string {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(must.Get(os.ReadFile(cluster.Config.CAFile)))
	scraper := &http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}}
	var metrics strings.Builder
	for _, url := range cluster.Config.API {
		request := must.Get(http.NewRequest(http.MethodGet, url+api.MetricsPath, nil))
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must.Get(os.ReadFile(cluster.Config.TokenFile)))))
		if response, err := scraper.Do(request); err == nil {
			_, _ = io.Copy(&metrics, response.Body) // A partial answer lacks the series that the caller looks for.
			_ = response.Body.Close()
		}
	}
	return metrics.String()
}

// viewSample is what each view said about the stream "match" at one time.
type viewSample struct {
	at      time.Time
	stream  api.Stream
	alarms  []api.Alarm
	metrics string
}

var streamSeriesPattern = regexp.MustCompile(`(?m)^treecast_(alarm|stream_receivers_errored)\{.*stream="match".*$`)

func takeViewSample(ctx context.Context, cluster *harness.Cluster) (viewSample, error) {
	sample := viewSample{at: time.Now(), metrics: strings.Join(streamSeriesPattern.FindAllString(scrapeManagers(cluster), -1), "\n")}
	stream, streamErr := cluster.Client.GetStream(ctx, "match")
	alarms, alarmsErr := cluster.Client.ListAlarms(ctx)
	sample.stream, sample.alarms = stream, slices.DeleteFunc(alarms, func(alarm api.Alarm) bool { return alarm.Stream != "match" })
	return sample, cmp.Or(streamErr, alarmsErr)
}

// isCritical reports whether any view has a receiver that does not get the stream intact.
func (s viewSample) isCritical() bool {
	return len(s.stream.ErroredReceiverCounts) > 0 || strings.Contains(s.metrics, `severity="critical"`) || strings.Contains(s.metrics, "_errored") ||
		slices.ContainsFunc(s.alarms, func(alarm api.Alarm) bool { return alarm.Severity == api.SeverityCritical })
}

// agreesOn reports whether the stream's state, the alarms and the metrics all give cause for site.
func (s viewSample) agreesOn(site string, cause api.Cause) bool {
	return s.stream.ReceiverStatus[site].Cause == cause && s.stream.ErroredReceiverCounts[cause] > 0 &&
		strings.Contains(s.metrics, fmt.Sprintf("treecast_stream_receivers_errored{cause=%q,", cause)) &&
		slices.ContainsFunc(s.alarms, func(alarm api.Alarm) bool {
			return alarm.Severity == api.SeverityCritical && alarm.Cause == cause &&
				(alarm.Target == site || alarm.Target == s.stream.Source || slices.Contains(alarm.Sites, site)) &&
				strings.Contains(s.metrics, fmt.Sprintf(`treecast_alarm{kind=%q,severity="critical",stream="match",target=%q} 1`, alarm.Kind, alarm.Target))
		})
}

// viewRecorder samples the views until its test ends.
type viewRecorder struct {
	mutex   sync.Mutex
	samples []viewSample
}

func startViewRecorder(t *testing.T, cluster *harness.Cluster) *viewRecorder {
	recorder := &viewRecorder{}
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		for ctxtime.Sleep(t.Context(), 200*time.Millisecond) == nil {
			if sample, err := takeViewSample(t.Context(), cluster); err == nil {
				recorder.mutex.Lock()
				recorder.samples = append(recorder.samples, sample)
				recorder.mutex.Unlock()
			}
		}
	})
	return recorder
}

func (r *viewRecorder) listSamples(from, to time.Time) []viewSample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.samples), func(sample viewSample) bool { return sample.at.Before(from) || sample.at.After(to) })
}

func TestComparisonOfTheViewsFindsEachDifference(t *testing.T) {
	for name, edit := range map[string]func(*viewSample){
		"":         func(*viewSample) {},
		"state":    func(s *viewSample) { s.stream.ReceiverStatus = nil },
		"cause":    func(s *viewSample) { s.alarms[0].Cause = api.CauseLate },
		"site":     func(s *viewSample) { s.alarms[0].Sites = []string{"west"} },
		"severity": func(s *viewSample) { s.alarms[0].Severity = api.SeverityWarning },
		"metric":   func(s *viewSample) { s.metrics, _, _ = strings.Cut(s.metrics, "\n") },
	} {
		sample := viewSample{
			stream: api.Stream{StreamSpec: api.StreamSpec{Source: "studio"}, ErroredReceiverCounts: map[api.Cause]int{api.CauseGatewayDown: 1}},
			alarms: []api.Alarm{{Kind: api.AlarmReceiversDown, Severity: api.SeverityCritical, Cause: api.CauseGatewayDown, Sites: []string{"east"}}},
			metrics: `treecast_stream_receivers_errored{cause="gateway-down",stream="match"} 1
treecast_alarm{kind="receivers-down",severity="critical",stream="match",target=""} 1`,
		}
		sample.stream.ReceiverStatus = map[string]api.ReceiverStatus{"east": {Cause: api.CauseGatewayDown}}
		if edit(&sample); sample.agreesOn("east", api.CauseGatewayDown) != (name == "") || !sample.isCritical() {
			t.Errorf("difference %q: the comparison gives the opposite result", name)
		}
	}
}
