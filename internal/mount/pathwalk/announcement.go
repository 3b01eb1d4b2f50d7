package pathwalk

import (
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

// announcement is what an upcall of libnelfs.so has prepared for the system call
// that follows it, which shows ticket in an unused argument.
type announcement struct {
	number, ticket uint64
	plan           Plan
	prediction     prediction
}

// AdoptAnnouncement gives a new system call what was announced for it, and discards what was not.
func (u *Upcall) AdoptAnnouncement() {
	announced, state := &u.state.announced, &u.state.call
	if announced.ticket == 0 {
		return
	}
	if call := u.GetSystemCall(); call.Number == announced.number && call.Arguments[5] == announced.ticket {
		state.plan, announced.plan = announced.plan, Plan{}
		if isPredictable(call) {
			state.prediction = announced.prediction
		}
	}
	u.CancelAnnouncement()
}

// discardAnnouncement releases the holds of what the library has announced for a thread.
func (w *Walker) discardAnnouncement(state *ThreadState) {
	w.DiscardSteps(&state.announced.plan)
	state.announced = announcement{}
}

// CancelAnnouncement is discardAnnouncement for the caller.
func (u *Upcall) CancelAnnouncement() { u.walker.discardAnnouncement(u.state) }

// AnnounceOpen returns the ticket of the openat that takes over p.
func (u *Upcall) AnnounceOpen(p Plan) uint64 {
	ticket := makeTicket()
	if u.walker.isForwarding && u.SystemCallID != 0 && u.Thread.GetAnnotation() != nil {
		ticket |= optionalTicketBit
	}
	u.state.announced = announcement{number: unix.SYS_OPENAT, ticket: ticket, plan: p}
	return ticket
}

// optionalTicketBit is TICKET_IS_OPTIONAL of preload/upcall.h: the openat would forward its whole path by itself.
const optionalTicketBit = 2

func makeTicket() uint64 { return rand.Uint64()&^optionalTicketBit | 1 }
