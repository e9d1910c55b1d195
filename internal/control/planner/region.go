package planner

import (
	"math"
	"math/rand/v2"
)

type regionRebuilder struct {
	*editor
	random    *rand.Rand
	receivers []vertex
	salt      uint32
	changed []vertex
	base solution
}

var noiseFactors = func() (factors [256]float64) {
	for index := range factors {
		factors[index] = math.Exp(noiseAmplitude * (2*float64(index)/float64(len(factors)-1) - 1))
	}
	return factors
}()

func (r *regionRebuilder) noise(e edgeIndex) float64 {
	if r.salt == 0 { return 1 }
	h := (uint32(e)+1)*r.salt
	return noiseFactors[(h^h>>15)*0x9e3779b1>>24]
}

func (r *regionRebuilder) run(best, scratch *solution, workLimit int) {
	if !best.isValid() || r.vertexCount() == r.source+1 { return }
	scratch.reset(r.network)
	r.startEditing(scratch)
	dw := r.delayWeight
	defer func() { r.delayWeight = dw }()
	for stall := 0; stall < int(*zStall) && r.search.workCount < workLimit; stall++ {
		r.delayWeight = dw*[...]float64{0,1,4}[r.random.IntN(3)]
		r.salt = 0
		if r.random.Float64() < *zNoise { r.salt = r.random.Uint32()|1 }
		r.removeRegion(best)
		zN[0]++
		if !r.reconnect() { continue }
		r.evaluateSolution(scratch, nil, best.cost*(1-1e-13))
		if !scratch.isValid() { continue }
		if *zPolish > 0 {
			r.changed = r.changed[:0]
			for v := range r.source {
				if scratch.primary.parents[v] != best.primary.parents[v] || scratch.backup.parents[v] != best.backup.parents[v] {
					r.changed = append(r.changed, v)
				}
			}
			r.computeConflicts()
			for _, v := range r.changed { if r.search.workCount < workLimit {r.improveVertex(v)} }
		}
		if scratch.cost < .999*best.cost { stall = 0 }
		if best.keepCheaper(scratch) { zN[3]++ }
	}
}
var zN [4]int

func (r *regionRebuilder) selectCenter(s *solution) vertex {
	weight := func(v vertex) float64 {
		if s.primary.parents[v] == noEdge { return 0 }
		if *zBias == 0 { return 1 }
		if *zBias == 1 { return s.vertexCost[v] }
		return math.Sqrt(s.vertexCost[v])
	}
	total := 0.0
	for v := range r.vertexCount() { total += weight(v) }
	if *zBias == 2 && s.detourPenalty > 0 { total *= 1.5 }
	remaining, v := total*r.random.Float64(), s.slowest
	for u := range r.vertexCount() {
		if remaining -= weight(u); remaining < 0 { v = u; break }
	}
	t := &s.primary
	if r.random.IntN(2) == 0 { t = &s.backup }
	for !r.isRelay(v) || r.random.IntN(2) == 0 {
		p := r.edges[t.parents[v]].from
		if p == r.source { break }
		v = p
	}
	return v
}

func (r *regionRebuilder) removeRegion(best *solution) {
	s := r.current
	copy(s.primary.parents, best.primary.parents)
	copy(s.backup.parents, best.backup.parents)
	for range 4 {
		center, mode := r.selectCenter(best), r.random.IntN(3)
		r.receivers = r.receivers[:0]
		r.search.workCount += len(r.nodes)/4
		for v := r.source + 1; v < r.vertexCount(); v++ {
			if (mode != 0 && best.primary.paths.getSet(r.edges[s.primary.parents[v]].from).contains(center)) ||
				(mode != 1 && best.backup.paths.getSet(r.edges[s.backup.parents[v]].from).contains(center)) {
				r.receivers = append(r.receivers, v)
			}
		}
		if len(r.receivers) > 0 && len(r.receivers) <= int(*zRegion) { break }
	}
	for _, v := range r.receivers { s.primary.parents[v], s.backup.parents[v] = noEdge, noEdge }
	r.search.workCount += len(r.nodes)/2
	s.primary.clearMembers(r.network)
	s.primary.traceReceivers(r.network)
	s.backup.clearMembers(r.network)
	s.backup.traceReceivers(r.network)
}

func (r *regionRebuilder) reconnect() bool {
	s := r.current
	kept := s.primary.relays
	keep := func() { for _, relay := range kept { s.backup.tracePath(r.network, relay) } }
	if r.random.Float64() < *zKeep { keep() }
	r.random.Shuffle(len(r.receivers), func(a, b int) { r.receivers[a], r.receivers[b] = r.receivers[b], r.receivers[a] })
	for i, v := range r.receivers {
		isRandom := i == 0 && r.random.Float64() < *zFlip
		bestW, bestPair, first := infinity, [2]edgeIndex{}, r.random.IntN(2)
		var last [2]edgeIndex
		for try := 0; try < 2 && bestW == infinity; try++ {
			first = 1 - first
			for _, p := range r.incoming[v] {
				for _, b := range r.incoming[v] {
					if p == b && !r.edges[p].isBridge { continue }
					last = [2]edgeIndex{p, b}
					w := r.connectPair(last, first)
					if w < infinity && isRandom { w = r.random.Float64() }
					if w < bestW { bestW, bestPair = w, last }
				}
			}
		}
		if bestW == infinity { return false }
		if last != bestPair { r.connectPair(bestPair, first) }
		for side, t := range [2]*tree{&s.primary, &s.backup} {
			parents := r.trial.primary.parents
			if side == 1 { parents = r.trial.backup.parents }
			t.parents[v] = bestPair[side]
			home := r.edges[bestPair[side]].from
			for u := home; !t.isMember[u]; u = r.edges[parents[u]].from { t.parents[u] = parents[u] }
			t.tracePath(r.network, home)
		}
	}
	keep()
	s.backup.pruneNonMembers()
	return true
}

func (r *regionRebuilder) connectPair(pair [2]edgeIndex, side int) float64 {
	trees := [2]*tree{&r.current.primary, &r.current.backup}
	parents := [2][]edgeIndex{r.trial.primary.parents, r.trial.backup.parents}
	weight := func(e edgeIndex) float64 {
		if e == trees[1-side].parents[r.edges[e].to] && r.isRelay(r.edges[e].to) && trees[1-side].isMember[r.edges[e].to] && !r.edges[e].isBridge { return infinity }
		if side == 0 { return r.computeTreeWeight(e)*r.noise(e) }
		return (r.getSparePrice(e, pair[0]) + r.delayWeight*r.edges[e].delayMs)*r.noise(e)
	}
	total := 0.0
	r.search.workCount += 2
	r.loadAvoidablePath(r.excluded, trees[1-side], pair[1-side])
	for range 2 {
		t, e := trees[side], pair[side]
		if !r.connectEdge(e, t, parents[side], weight) { return infinity }
		clear(r.excluded)
		for {
			total += weight(e)
			u := r.edges[e].from
			if t.isMember[u] { r.excluded.addAll(t.paths.getSet(u)); break }
			r.excluded.add(u)
			e = parents[side][u]
		}
		for d := r.dominator[r.edges[pair[0]].to]; d != r.source; d = r.dominator[d] { r.excluded.remove(d) }
		side = 1 - side
	}
	return total
}
