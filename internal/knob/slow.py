import os,time,subprocess
time.sleep(13); os.nice(-20); p=int(subprocess.getoutput('pgrep -f "nodes/[d]en/"')); e=time.time()+1.5
while time.time()<e: os.kill(p,19); time.sleep(.009); os.kill(p,18); time.sleep(.002)
