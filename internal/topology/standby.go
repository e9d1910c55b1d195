package topology

// AllowsStandbyFeeds reports whether a link may carry standby feeds, as it does by default.
func (g *Graph) AllowsStandbyFeeds(link LinkIndex) bool {
	setting := g.topology.Links[link].StandbyFeeds
	return setting == nil || *setting
}
