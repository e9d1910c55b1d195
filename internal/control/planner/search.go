package planner

// pathSearch is Dijkstra's algorithm on reusable buffers. It also counts the work
// of a request, in units of roughly one edge or vertex visit.
type pathSearch struct {
	*network
	distance []float64
	// via holds the edge over which each vertex got its distance.
	via       []edgeIndex
	touched   []vertex
	queue     []queueEntry // a binary min-heap; container/heap would allocate for each entry
	workCount int
}

type queueEntry struct {
	distance float64
	vertex   vertex
}

// weightFunc returns the non-negative weight of an edge, or infinity to exclude it.
type weightFunc func(edgeIndex) float64

func (s *pathSearch) reset() {
	s.distance = resetSlice(s.distance, len(s.nodes), infinity)
	s.via = resetSlice(s.via, len(s.nodes), noEdge)
	s.touched, s.workCount = s.touched[:0], 0
}

// startSearch discards the previous search.
func (s *pathSearch) startSearch() {
	for _, v := range s.touched {
		s.distance[v] = infinity
	}
	s.touched, s.queue = s.touched[:0], s.queue[:0]
}

// relaxVertex queues v if distance is lower than its current distance.
func (s *pathSearch) relaxVertex(v vertex, distance float64, via edgeIndex) {
	if distance >= s.distance[v] {
		return
	}
	if s.distance[v] == infinity {
		s.touched = append(s.touched, v)
	}
	s.distance[v], s.via[v] = distance, via
	s.workCount++
	child := len(s.queue)
	s.queue = append(s.queue, queueEntry{})
	for child > 0 && s.queue[(child-1)/2].distance > distance {
		s.queue[child] = s.queue[(child-1)/2]
		child = (child - 1) / 2
	}
	s.queue[child] = queueEntry{distance, v}
}

// settleNext returns the nearest queued vertex, or noVertex.
func (s *pathSearch) settleNext() vertex {
	for len(s.queue) > 0 {
		if entry := s.popEntry(); entry.distance == s.distance[entry.vertex] {
			s.workCount += len(s.incoming[entry.vertex])
			return entry.vertex
		}
	}
	return noVertex
}

func (s *pathSearch) popEntry() queueEntry {
	queue, size := s.queue, len(s.queue)-1
	top, last := queue[0], queue[size]
	parent := 0
	for child := 1; child < size; child = 2*parent + 1 {
		// This form compiles without a branch, which would be mispredicted half the time.
		// queue[size] is last, so it ends the loop if it is selected.
		step := 0
		if queue[child+1].distance < queue[child].distance {
			step = 1
		}
		child += step
		if last.distance <= queue[child].distance {
			break
		}
		queue[parent], parent = queue[child], child
	}
	queue[parent] = last
	s.queue = queue[:size]
	return top
}

// relaxOutgoing relaxes the edges from a settled vertex to relays.
func (s *pathSearch) relaxOutgoing(v vertex, computeWeight weightFunc) {
	for _, e := range s.outgoing[v] {
		if to := s.edges[e].to; s.distance[to] > s.distance[v] {
			s.relaxVertex(to, s.distance[v]+computeWeight(e), e)
		}
	}
}

// searchDownstream settles every relay that the queued vertices reach.
func (s *pathSearch) searchDownstream(computeWeight weightFunc) {
	for v := s.settleNext(); v != noVertex; v = s.settleNext() {
		s.relaxOutgoing(v, computeWeight)
	}
}

// searchFromSource computes the distance from the source to every relay and receiver.
func (s *pathSearch) searchFromSource(computeWeight weightFunc) {
	s.startSearch()
	s.relaxVertex(s.source, 0, noEdge)
	s.searchDownstream(computeWeight)
	for receiver := s.source + 1; receiver < s.vertexCount(); receiver++ {
		for _, e := range s.incoming[receiver] {
			s.relaxVertex(receiver, s.distance[s.edges[e].from]+computeWeight(e), e)
		}
	}
}

// searchUpstream returns the target with the lightest path to start, or noVertex.
func (s *pathSearch) searchUpstream(start vertex, computeWeight weightFunc, isTarget func(vertex) bool) vertex {
	s.startSearch()
	s.relaxVertex(start, 0, noEdge)
	for {
		v := s.settleNext()
		if v == noVertex || isTarget(v) {
			return v
		}
		for _, e := range s.incoming[v] {
			if from := s.edges[e].from; s.distance[from] > s.distance[v] {
				s.relaxVertex(from, s.distance[v]+computeWeight(e), e)
			}
		}
	}
}

// storePath records the path that searchUpstream found from target as parent edges.
func (s *pathSearch) storePath(target vertex, parents []edgeIndex) {
	for e := s.via[target]; e != noEdge; e = s.via[s.edges[e].to] {
		parents[s.edges[e].to] = e
	}
}
