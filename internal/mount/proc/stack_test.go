package proc

import "testing"

func TestOnlyAnInterruptOfAProgramsOwnCodeShowsThatItIsInNoCall(t *testing.T) {
	const interrupt = "[<0>] irqentry_exit+0x159/0x610\n[<0>] asm_sysvec_reschedule_ipi+0x16/0x20\n"
	const call = "[<0>] vfs_read+0xcf/0x320\n[<0>] do_syscall_64+0x15a/0x340\n[<0>] entry_SYSCALL_64_after_hwframe+0x76/0x7e\n"
	for stack, want := range map[string]bool{interrupt: true, call: false, interrupt + call: false, "": false} {
		if got := Stack(stack).beginsWithInterrupt(); got != want {
			t.Errorf("got %v for %q", got, stack)
		}
	}
}
