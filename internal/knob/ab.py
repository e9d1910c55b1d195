# ab.py BIN WORKLOAD SCALE SECONDS WARMUP set...
import sys,os,time,subprocess,mmap,statistics as st,random,struct,zlib
S=os.path.dirname(os.path.abspath(__file__)); b,w,sc,secs,warm=sys.argv[1:6]; sets=sys.argv[6:]
open('/tmp/knobs','wb').write(bytes(1<<18)); f=open('/tmp/knobs','r+b'); m=mmap.mmap(f.fileno(),1<<18)
def setk(s):
  k=bytearray(64)
  for x in s.split(','):
    if x.isdigit(): k[int(x)]=1
    elif '=' in x: k[int(x.split('=')[0])]=int(x.split('=')[1])
    elif '/' in x and tids:
      n=[int(y) for y in x.split('/')]
      for r,ps in enumerate(pids):
        for q in ps:
          for i,t in enumerate(tids[q]): os.setpriority(0,t,n[2*r+(i==0)])
  m[:128]=k+k
  if tids and os.environ.get('SCH'): sched(s.split(','))
import ctypes; libc=ctypes.CDLL(None); CP=sorted(os.sched_getaffinity(0))
def attr(t,pol,nice,sl=0,pr=0): libc.syscall(314,t,struct.pack('IIQiIQQQ',48,pol,0,nice,pr,sl,0,0),0)
def sched(x):
  g=[int(y[1:]) for y in x if y[0]=='P']; aff={}
  if g:
    B=[[0,CP[i:i+g[0]]] for i in range(0,len(CP),g[0])]
    for q in sorted(load,key=load.get,reverse=True): b=min(B); b[0]+=load[q]/len(b[1]); aff[q]=b[1]
  sl=int(sum(float(y[1:]) for y in x if y[0]=='S')*1e6)
  for r,ps in enumerate(pids):
    for q in ps:
      for i,t in enumerate(tids[q]):
        os.sched_setaffinity(t,aff.get(q,CP))
        if 'F' in x: attr(t,1,0,0,1)
        elif 'G' in x: attr(t,1,0,0,2-r)
        elif 'W' in x: attr(t,3,min(11,max(0,round(math.log(max(load.values())/load[q],1.25))))*(i>0),sl)
        else: attr(t,0 if 'O' in x else 3,(0 if 'E' in x else 3*r)+8*(i>0 and not('R' in x and r==0)),sl)
  for q in mg:
    for t in os.listdir(f'/proc/{q}/task'): attr(int(t),5 if 'I' in x else 3,16)
import math
tids={}; setk(sets[0])
p=subprocess.Popen([f'{S}/../bin/{b}','emulate','--topology',S+'/palomar.topology.json','--workload',f'{S}/{w}.jsonl','--rate-scale',sc],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
time.sleep(float(warm)); os.nice(-15)
ids={int(l.split()[0]):l.split('/')[-2] for l in subprocess.getoutput('pgrep -af "[-]-emulated"').split('\n')}
pids=[[q for q,n in ids.items() if (zlib.crc32(n.encode())&1 if len(sets)==1 else '-' in n)==r] for r in(0,1)]
tids={q:sorted((int(t) for t in os.listdir(f'/proc/{q}/task')),key=lambda t:os.getpriority(0,t)) for q in ids}
mg=[int(x) for x in subprocess.getoutput('pgrep -f " [m]anager "').split()]; os.sched_setaffinity(0,range(32))
load={q:time.clock_gettime((~q<<3)|2) for q in ids}; time.sleep(1); load={q:time.clock_gettime((~q<<3)|2)-v for q,v in load.items()}; W=float(os.environ.get('W',.2))
if os.environ.get('SCH'): print([(ids[q],round(load[q],2)) for q in sorted(load,key=load.get)[::-1][:60:4]])
def read():
  v=struct.unpack('8000Q',m[256:64256])
  return [time.time()]+[sum(time.clock_gettime((~q<<3)|2) for q in ps) for ps in pids]+[sum(v[i::32]) for i in(1,2,4,16,10,13)]+[int(open('/proc/stat').readline().split()[8])/100]
R={s:[] for s in sets}; end=time.time()+float(secs)
while time.time()<end:
  for s in random.sample(sets,len(sets)):
    setk(s); time.sleep(W*.25); a=read(); time.sleep(W*.75); z=read(); R[s].append([(y-x)/(z[0]-a[0]) for x,y in zip(a,z)][1:])
for s in sets: print(f'{s:12}','%.2f %.2f'%tuple(st.median(r[i] for r in R[s]) for i in range(2)),'ratio %.3f'%st.median((r[0]+r[1])/(q[0]+q[1]) if len(sets)>1 else r[0]/r[1] for r,q in zip(R[s],R[sets[0]])),'r16 r40 g16 msg susp pps steal',[round(st.median(r[i] for r in R[s])) for i in range(2,9)])
p.send_signal(2); p.wait(); os.remove('/tmp/knobs')
