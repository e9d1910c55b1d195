package main
import ("runtime/pprof";"os";"strings";"strconv"
 "github.com/palomar-broadcast/treecast/internal/control/admission"
 "github.com/palomar-broadcast/treecast/internal/control/capacity"
 "github.com/palomar-broadcast/treecast/internal/emulation/workload"
 "github.com/palomar-broadcast/treecast/internal/topology")
func main(){
 a:=os.Args[1:]
 t,err:=topology.Load("/tmp/planner/w/"+a[0]+".topology.json"); if err!=nil{panic(err)}
 ev,err:=workload.Load("/tmp/planner/w/"+a[0]+"-"+a[1]+".jsonl"); if err!=nil{panic(err)}
 var rs []capacity.Request
 for _,e:=range ev{ r:=capacity.Request{Line:e.Line}; e.ID+=os.Getenv("SALT")
  switch e.Op{ case workload.OpCreate: r.Change=admission.CreateStream{ID:e.ID,Spec:e.Spec}
  case workload.OpUpdate: r.Change=admission.UpdateStream{ID:e.ID,Patch:e.Patch}
  case workload.OpDelete: r.Change=admission.DeleteStream{ID:e.ID}
  default: continue}
  rs=append(rs,r)}
 s,isRatio:=strings.CutPrefix(a[2],"x"); f,_:=strconv.ParseFloat(s,64)
 var o admission.Options
 if os.Getenv("FULL")!=""{o.Planner.Method=1}
 o.DisableDefragmentation=os.Getenv("NODEFRAG")!=""
 o.Planner.RelaxDisjointness=os.Getenv("RELAX")!=""
 if p:=os.Getenv("PROF");p!=""{f,_:=os.Create(p);pprof.StartCPUProfile(f);defer pprof.StopCPUProfile()}
 capacity.Experiment(t,rs,f,isRatio,o)
}
