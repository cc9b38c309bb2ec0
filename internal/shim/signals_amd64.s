#include "textflag.h"

TEXT ·getInheritedHandlers(SB), NOSPLIT, $0-8
	LEAQ runtime·fwdSig(SB), AX
	MOVQ AX, ret+0(FP)
	RET

TEXT ·getInheritedMask(SB), NOSPLIT, $0-8
	LEAQ runtime·initSigmask(SB), AX
	MOVQ AX, ret+0(FP)
	RET
