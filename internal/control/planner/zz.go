package planner
import "github.com/palomar-broadcast/treecast/internal/zztune"
var zv = map[string]*float64{}
func z(n string,d float64)*float64{v:=zztune.F(n,d);zv[n]=&v;return &v}
var (
 zCf=z("CF",0); zMult=z("MULT",0); zHopcap=z("HOPCAP",1000000000.0); zStarts=z("STARTS",4); zTyp=z("TYP",1)
 zCand=z("CAND",4); zRegion=z("REGION",30); zNoise=z("NOISE",0.7); zKeep=z("KEEP",0.5); zPass=z("PASS",3); zFlip=z("FLIP",0.7); zBias=z("BIAS",1); zDw=z("DW",0.5); zFilter=z("FILTER",1); zWork=z("WORK",200000); zLow=z("LOW",60000); zStall=z("STALL",60); zLa=z("LA",3); zPolish=z("POLISH",1); zLaw=z("LAW",0.4); zExp=z("EXP",8); zMinpeak=z("MINPEAK",0.3); zSexp=z("SEXP",8); zSslope=z("SSLOPE",0); zGamma=z("GAMMA",0); zHop=z("HOP",0); zPmul=z("PMUL",1); zFade=z("FADE",2); zPref=z("PREF",58); zMaxex=z("MAXEX",7); zEx=z("EX",0.1); zMintyp=z("MINTYP",0.25); zSteep=z("STEEP",0); zSk=z("SK",30); zDp=z("DP",0.2); zSdp=z("SDP",0.2); zShort=z("SHORT",0); zTop=z("TOP",8); zUneven=z("UNEVEN",0); zRepair=z("REPAIR",0); zLsf=z("LSF",0.5)
)
