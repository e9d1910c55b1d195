# hb.py BIN SCALE SECONDS base/set ... : half of the nodes have set, then the other half
import sys,os,time,subprocess,mmap,statistics as st,struct
S=os.path.dirname(os.path.abspath(__file__)); b,sc,secs=sys.argv[1:4]; sets=sys.argv[4:]
open('/tmp/knobs','wb').write(bytes(1<<18)); f=open('/tmp/knobs','r+b'); m=mmap.mmap(f.fileno(),1<<18)
def K(s):
  k=bytearray(64)
  for x in (os.environ.get('BASE','3')+','+s).split(','): i,_,v=x.partition('='); k[int(i)]=int(v or 1)
  return k
m[:128]=b''.join(map(K,os.environ.get('INIT','0/0').split('/')))
p=subprocess.Popen([f'{S}/../bin/{b}','emulate','--topology',S+'/palomar.topology.json','--workload',f'{S}/{os.environ.get("WL","long")}.jsonl','--rate-scale',sc],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
V=lambda:struct.unpack('8000Q',m[:64000])
while not sum(V()[45::32]): time.sleep(.1)
time.sleep(10); os.nice(-15); v=V()
G=[[v[32*i+31] for i in range(1,250) if v[32*i+29]==h and v[32*i+r]] for r in(0,3) for h in(0,1)]
def rd(): return [sum(time.clock_gettime((~q<<3)|2) for q in g) for g in G]
def me(k): m[:128]=k; time.sleep(.012); a=rd(); time.sleep(.06); return [y-x for x,y in zip(a,rd())]
if not sets: a=rd(); time.sleep(float(secs)); d=[y-x for x,y in zip(a,rd())]; print(os.environ['INIT'],d[0]/d[1],d[2]/d[3],[subprocess.getoutput(f'grep -E "^Rss|AnonH" /proc/{g[0]}/smaps_rollup|xargs') for g in G],subprocess.getoutput('du -sm /dev/shm /tmp/treecast*')); secs=0
R={s:[] for s in sets}; end=time.time()+float(secs)
while time.time()<end:
  for s in sets:
    a,z=map(K,s.split('/')); x=me(z+a); y=me(a+z); R[s].append([(x[i]/x[i+1]*y[i+1]/y[i])**.5 for i in(0,2)])
for s in sets: print(sc,f'{s:14}',*['%s %+.1f%% +-%.1f'%(n,100*st.median(c)-100,100*st.stdev(c)/len(c)**.5) for n,c in zip(('relay','gateway'),zip(*R[s]))])
p.send_signal(2); p.wait(); os.remove('/tmp/knobs')
