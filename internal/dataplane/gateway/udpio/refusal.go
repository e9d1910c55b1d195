package udpio

// refusalCounter counts the messages that a peer refuses in a series of ICMP errors. The count is exact
// if each one gets an error. A host may limit its errors, so the messages between two of them count too.
type refusalCounter struct {
	// errorCount counts the series' errors, and enclosedCount the messages between the first and the latest.
	errorCount, enclosedCount uint64
	// trailingCount counts the messages since the latest error, except the batchCount of the open batch.
	trailingCount, batchCount uint64
	unreportedCount           uint64
}

func (c *refusalCounter) endSeries() { c.errorCount, c.enclosedCount, c.trailingCount = 0, 0, 0 }

// endBatch takes the number of errors that sending a batch has revealed, for it or for earlier ones.
func (c *refusalCounter) endBatch(errorCount uint64) {
	if errorCount > 0 {
		previous := max(c.errorCount, c.enclosedCount)
		c.errorCount, c.enclosedCount, c.trailingCount = c.errorCount+errorCount, c.enclosedCount+c.trailingCount, 0
		c.unreportedCount += max(c.errorCount, c.enclosedCount) - previous
	}
	c.trailingCount, c.batchCount = c.trailingCount+c.batchCount, 0
}
