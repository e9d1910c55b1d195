package capacity
import ("fmt";"slices";"time";"syscall";"os";"math/rand/v2"
 "github.com/bits-and-blooms/bitset"
 "github.com/palomar-broadcast/treecast/api"
 "github.com/palomar-broadcast/treecast/internal/control/admission"
 "github.com/palomar-broadcast/treecast/internal/plan"
 "github.com/palomar-broadcast/treecast/internal/zztune"
 "github.com/palomar-broadcast/treecast/internal/topology")
func cpu() float64 { var u syscall.Rusage; syscall.Getrusage(0,&u); return float64(u.Utime.Nano()+u.Stime.Nano())/1e6 }
func Experiment(network api.Topology, requests []Request, scale float64, isRatio bool, o admission.Options) {
 verbose := os.Getenv("V")!=""
 o.DisableRateSearch=true
 d0,_ := admission.NewDriver(network,o)
 g := d0.State().Graph()
 dl := newDemandLog(g); total:=0.0; creates:=0
 for _,r := range requests { switch c:=r.Change.(type) {
  case admission.CreateStream: w:=c.Spec.RateMbps*float64(len(c.Spec.Receivers)); total+=w; creates++; dl.createFlow(c.ID,c.Spec,w,"")
  case admission.UpdateStream: dl.updateFlow(c.ID,c.Patch,"")
  case admission.DeleteStream: dl.endFlow(c.ID) } }
 if isRatio { scale*=findLowerBound(dl,1,total).BackboneScaleWithRefusals }
 type tc struct{cut; flows *bitset.BitSet; load float64}
 var cuts []*tc
 floor:=0.0
 if os.Getenv("FLOOR")!="" || verbose {
 e := newCutEvaluator(dl); seen:=map[string]bool{}
 rnd:=rand.New(rand.NewPCG(1,1))
 add := func(m []bool){ k:=fmt.Sprint(m); if seen[k]{return}; seen[k]=true; m=slices.Clone(m)
  var entries []topology.ArcIndex
  for r:=range m { if m[r] { for _,n:=range g.Neighbors(topology.NodeIndex(r)) { if g.IsRelay(n.Node)&&!m[n.Node]{entries=append(entries,n.Arc.Reverse())}}}}
  for _,c:=range e.listCuts(m,entries){ if c.computeUtilization(e.peakMbps)<.8*scale{continue}; f:=e.findEnteringFlows(c); p,_:=e.findPeak(f.Test); if c.utilization=c.computeUtilization(p)/scale;c.utilization>.8{cuts=append(cuts,&tc{c,f,0})}}}
 for _,c:=range e.findTightCuts(){add(c.isMember)}
 for s:=range 15*g.RelayCount(){ m:=make([]bool,g.RelayCount()); l:=[]topology.NodeIndex{topology.NodeIndex(s%len(m))}; m[l[0]]=true; add(m)
  for range 40 { ns:=g.Neighbors(l[rnd.IntN(len(l))]); n:=ns[rnd.IntN(len(ns))].Node; if g.IsRelay(n)&&!m[n]{m[n]=true;l=append(l,n);add(m)}}}
 ok:=map[uint]bool{}
 for _,ch:=range dl.changes { if ch.rateMbps>0 { ok[ch.flow]=!slices.ContainsFunc(cuts,func(c *tc)bool{return c.flows.Test(ch.flow)&&c.computeUtilization(c.load+ch.rateMbps)>scale}); if !ok[ch.flow]{floor+=dl.flows[ch.flow].weight} }
  if ok[ch.flow]{for _,c:=range cuts{if c.flows.Test(ch.flow){c.load+=ch.rateMbps}}}}
 }
 driver,_ := admission.NewDriver(topology.ScaleBackbone(network,scale),o)
 g=driver.State().Graph()
 r := replayer{driver:driver,demand:newDemandLog(g)}
 t0:=cpu(); slowest:=0.0
 for _,q:=range requests { t:=cpu(); if err:=r.submitRequest(q);err!=nil{panic(err)}; slowest=max(slowest,cpu()-t) }
 ms:=(cpu()-t0)/float64(creates)
 var det,path,inc time.Duration; prim:=0.0; moves:=0; mean:=0.0
 st:=driver.State()
 for _,s:=range st.ListStreams(){ p:=s.Base().Plan; t:=p.ComputeTiming(g,s.Base().RateBps); det=max(det,t.MaxDetourDelay); path=max(path,t.MaxPathDelay); inc=max(inc,t.MaxDelayIncrease); mean+=t.MaxDetourDelay.Seconds()*1e3/float64(len(st.ListStreams())); moves+=int(s.Base().Number)-1
  if os.Getenv("D")!=""{fmt.Println(s.ID,s.Spec.Source,s.Spec.RateMbps,t.MaxDetourDelay,t.MaxDelayIncrease)}
  for _,n:=range p.Nodes{ if n.PrimaryParent!=topology.NoNode&&g.IsRelay(n.Index)&&g.IsRelay(n.PrimaryParent){prim+=s.Spec.RateMbps/1000}}}
 if verbose {
  for _,x:=range r.report.Refusals{fmt.Printf("%.110s\n",x.Detail)}
  slices.SortFunc(cuts,func(a,b *tc)int{return int(1e6*(b.utilization-a.utilization))})
  for _,c:=range cuts[:min(12,len(cuts))]{ var ids []string; for i,m:=range c.isMember{if m{ids=append(ids,g.NodeID(topology.NodeIndex(i)))}}; fmt.Printf("cut %.3f fail %s %v\n",c.utilization,g.FailureID(c.failure),ids)}
  l:=st.Ledger()
  for a:=range topology.ArcIndex(g.ArcCount()){ c:=float64(l.ReservableBps(a)); if float64(l.LoadBps(a))<.93*c{continue}
   fmt.Printf("%s>%s cap %.0f primary %.2f:",g.NodeID(g.Arc(a).From),g.NodeID(g.Arc(a).To),c/1e6,float64(l.PrimaryBps(a))/c)
   for _,sp:=range l.ListSpare(a){ if u:=float64(sp.Bps+l.PrimaryBps(a))/c;u>.85{ forced:=0.0
     for _,s:=range st.ListStreams(){ p:=s.Base().Plan; re:=g.MarkReachable(p.Source,func(x topology.ArcIndex)bool{return x!=a&&!g.DisablesArc(sp.Failure,x)})
      if slices.ContainsFunc(p.Nodes,func(n plan.Node)bool{return !g.IsRelay(n.Index)&&!re[n.Index]}){forced+=float64(s.Base().ReservedBps())} else if h,_:=s.ComputeReservations(g).FindArc(a); os.Getenv("V")==g.NodeID(g.Arc(a).To)+g.FailureID(sp.Failure) && h.PrimaryBps+h.SpareBps(sp.Failure)>0 {
 fmt.Printf("\n  %s %s %v prim=%v:",s.ID,s.Spec.Source,s.Spec.RateMbps,h.PrimaryBps>0)
 nm:=func(n topology.NodeIndex)string{if n==topology.NoNode{return "-"};return g.NodeID(n)[:3]}
 for _,n:=range p.Nodes{ if slices.Contains([]string{"sof","ath","pal","rom","zag"},nm(n.Index))||g.NodeID(n.Index)[:4]=="belg"{fmt.Printf(" %s(%s,%s)",g.NodeID(n.Index),nm(n.PrimaryParent),nm(n.BackupParent))}} }}
     fmt.Printf(" [%s %.2f forced %.2f]",g.FailureID(sp.Failure),u,forced/c)}}
   fmt.Println()}
  fmt.Println(zztune.Count)
 }
 fmt.Printf("scale %.3f refused %.2f floor %.2f ms %.1f slowest %.0f detour %.1f mean %.1f path %.0f increase %.0f primary %.2f moves %d\n",scale,100*r.refusedWeight/r.totalWeight,100*floor/total,ms,slowest,det.Seconds()*1e3,mean,path.Seconds()*1e3,inc.Seconds()*1e3,prim,moves)
}
