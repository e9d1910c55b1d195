package recording

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

type linkFaultKey struct {
	kind    nodeapi.RecordKind
	linkKey string
}

// SetLinkFault starts or ends the record of kind for one link. An empty reason ends it.
func (l *Log) SetLinkFault(at monotime.Time, kind nodeapi.RecordKind, linkKey, reason string) {
	key := linkFaultKey{kind, linkKey}
	switch fault := l.linkFaults[key]; {
	case fault == nil && reason != "":
		l.linkFaults[key] = l.addEntry(nodeapi.HistoryRecord{Kind: kind, Link: linkKey, Detail: reason, IsOpen: true}, at)
	case fault != nil && reason == "":
		l.closeEntry(fault, at)
		delete(l.linkFaults, key)
	}
}

// RetainLinks ends the records of every link that is not among linkKeys.
func (l *Log) RetainLinks(now monotime.Time, linkKeys []string) {
	for key := range l.linkFaults {
		if !slices.Contains(linkKeys, key.linkKey) {
			l.SetLinkFault(now, key.kind, key.linkKey, "")
		}
	}
}
