package topology

// IsBackupOnly reports whether link is reserved for backup trees and detours.
func (g *Graph) IsBackupOnly(link LinkIndex) bool { return g.topology.Links[link].BackupOnly }

// ListBackupOnlyLinks returns the ids of the links for which IsBackupOnly is true.
func (g *Graph) ListBackupOnlyLinks() []string { return g.backupOnlyLinkIDs }
