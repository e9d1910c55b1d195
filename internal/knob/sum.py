import json,sys
try: r=json.load(open(sys.argv[2]))
except Exception as e: print(sys.argv[1],'no report',e); sys.exit()
import collections; r=collections.defaultdict(list,r); t=r['timeline']
print(sys.argv[1],'cores',round(r['cpu_cores'],1),'link',round(r['link_gbps'],1),'mean',round(sum(p['max_gap_ms'] for p in t[5:-1])/len(t[5:-1])),'gap',r['max_gap_ms'],'nofault',r['max_gap_without_fault_ms'],'lat',r['max_latency_ms'],'susp',r['false_suspicion_count'],'ff',r['false_failover_count'],'viol',len(r['violations']),[(f['fault'].split()[0],round(f['max_gap_ms']),f.get('stream_count',0)) for f in r['faults']],*sys.argv[3:])
import os
if os.environ.get('TL'):
  for k in ('max_gap_ms','cpu_cores','link_gbps','suspicion_count')[:int(os.environ['TL'])]: print(' ',k[:8],' '.join(str(round(p[k])) for p in t))
