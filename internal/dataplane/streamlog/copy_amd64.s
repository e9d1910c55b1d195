#include "textflag.h"
TEXT ·copyNonTemporal(SB), NOSPLIT, $0-24
	MOVQ target+0(FP), DI
	MOVQ source+8(FP), SI
	MOVQ size+16(FP), CX
loop:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	VMOVNTDQ Y0, (DI)
	VMOVNTDQ Y1, 32(DI)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JG loop
	VZEROUPPER
	RET
