package mirror_test

import (
	"math/rand/v2"
	"time"

	"nelmark.example/nelfs/test/testcluster"
)

// fault starts on a pair that is in sync, and returns with every server running
// and reachable. No call may fail because of it.
type fault struct {
	name   string
	inject func(*pair)
	// isFailover: the standby must take over, and a call should be delayed by at most failoverTarget.
	isFailover bool
}

var failovers = []fault{
	{"kill", func(p *pair) { p.replacePrimary(p.KillNode, p.StartNode) }, true},
	{"power loss", func(p *pair) { p.replacePrimary(p.CutPower, p.StartNode) }, true},
	{"pause", func(p *pair) { p.replacePrimary(p.PauseNode, p.ResumeNode) }, true},
	{"stop", func(p *pair) { p.replacePrimary(p.StopNode, p.StartNode) }, true},
	{"isolation", (*pair).isolatePrimary, true},
	{"primary cannot send", func(p *pair) { p.blockPrimary(true, false) }, true},
	{"primary cannot receive", func(p *pair) { p.blockPrimary(false, true) }, true},
	{"switch", (*pair).switchPrimary, true},
	{"lost disk", (*pair).loseDisk, true},
	{"old disk", (*pair).rollDiskBack, true},
}

// otherFaults may change the primary too.
var otherFaults = []fault{
	{"split brain", func(p *pair) { p.splitBrain(false) }, false},
	{"split brain after a pause", func(p *pair) { p.splitBrain(true) }, false},
	{"standby kill", func(p *pair) { p.disturbNode(p.standby, p.KillNode, p.StartNode) }, false},
	{"standby power loss", func(p *pair) { p.disturbNode(p.standby, p.CutPower, p.StartNode) }, false},
	{"standby pause", func(p *pair) { p.disturbNode(p.standby, p.PauseNode, p.ResumeNode) }, false},
	{"brief primary pause", func(p *pair) { p.disturbNode(p.primary, p.PauseNode, p.ResumeNode) }, false},
	{"quick primary restart", func(p *pair) { p.disturbNode(p.primary, p.CutPower, p.StartNode) }, false},
	{"replication cut", (*pair).cutReplication, false},
	{"both fail, the primary returns", func(p *pair) { p.failBoth(p.primary, p.standby) }, false},
	{"both fail, the standby returns", func(p *pair) { p.failBoth(p.standby, p.primary) }, false},
	{"power loss in a catch-up", (*pair).interruptCatchUp, false},
}

// waitForTakeover leaves the new primary some time alone.
func (p *pair) waitForTakeover() {
	p.t.Helper()
	p.waitForPromotion(p.standby)
	time.Sleep(rand.N(500 * time.Millisecond))
}

func (p *pair) replacePrimary(fail, repair func(node string)) {
	fail(getNodeName(p.primary))
	p.waitForTakeover()
	repair(getNodeName(p.primary))
}

// disturbNode lasts from no time to beyond a takeover.
func (p *pair) disturbNode(server int, fail, repair func(node string)) {
	fail(getNodeName(server))
	time.Sleep(rand.N([]time.Duration{50 * time.Millisecond, 3 * time.Second}[rand.N(2)]))
	repair(getNodeName(server))
}

func (p *pair) isolatePrimary() {
	p.IsolateServer(p.primary, true)
	p.waitForTakeover()
	p.IsolateServer(p.primary, false)
}

func (p *pair) setPrimaryBlocked(isOutputBlocked, isInputBlocked bool) {
	for server := range p.serverCount {
		if server != p.primary {
			p.SetServersBlocked(p.primary, server, isOutputBlocked)
			p.SetServersBlocked(server, p.primary, isInputBlocked)
		}
	}
}

// blockPrimary cuts one direction between the primary and the other servers. Clients still reach it.
func (p *pair) blockPrimary(isOutputBlocked, isInputBlocked bool) {
	p.setPrimaryBlocked(isOutputBlocked, isInputBlocked)
	p.waitForTakeover()
	p.setPrimaryBlocked(false, false)
}

// splitBrain leaves client 0 alone with the deposed primary, while the others change the volume through the new one.
func (p *pair) splitBrain(isPaused bool) {
	p.GetProxy(0, p.standby).SetBlocked(true, true)
	if isPaused {
		p.PauseNode(getNodeName(p.primary))
	}
	p.setPrimaryBlocked(true, true)
	p.waitForPromotion(p.standby)
	time.Sleep(time.Second)
	if isPaused {
		p.ResumeNode(getNodeName(p.primary))
		time.Sleep(time.Second)
	}
	p.GetProxy(0, p.standby).SetBlocked(false, false)
	p.setPrimaryBlocked(false, false)
}

// cutReplication leaves both replicas connected to etcd, so that they race to exclude each other.
func (p *pair) cutReplication() {
	directions := [][2]int{{p.primary, p.standby}, {p.standby, p.primary}}
	directions = [][][2]int{directions, directions[:1], directions[1:]}[rand.N(3)]
	for _, isBlocked := range []bool{true, false} {
		for _, direction := range directions {
			p.SetServersBlocked(direction[0], direction[1], isBlocked, testcluster.ChannelReplication)
		}
		if isBlocked {
			time.Sleep(rand.N(5 * time.Second))
		}
	}
}

func (p *pair) switchPrimary() {
	if err := p.SwitchPrimary(p.volume); err != nil {
		p.t.Fatal(err)
	}
	p.waitForPromotion(p.standby)
}

func (p *pair) loseDisk() {
	p.replacePrimary(p.CutPower, func(node string) {
		p.EraseDisk(node)
		p.StartNode(node)
	})
}

// rollDiskBack lets the former primary catch up, and then gives it the disk that it had before.
func (p *pair) rollDiskBack() {
	p.replacePrimary(p.CutPower, func(node string) {
		snapshot := p.SnapshotDisk(node)
		p.StartNode(node)
		p.WaitForSync()
		p.CutPower(node)
		p.RestoreDisk(node, snapshot)
		p.StartNode(node)
	})
}

// cutPowerOfBoth isolates them first, so that neither can record in etcd that the other has failed.
func (p *pair) cutPowerOfBoth() {
	p.IsolateServer(p.primary, true)
	p.IsolateServer(p.standby, true)
	p.CutPower(getNodeName(p.primary))
	p.CutPower(getNodeName(p.standby))
	p.IsolateServer(p.primary, false)
	p.IsolateServer(p.standby, false)
}

// failBoth requires that the first replica to return serves without the other.
func (p *pair) failBoth(first, second int) {
	p.cutPowerOfBoth()
	p.StartNode(getNodeName(first))
	p.waitForPromotion(first)
	time.Sleep(rand.N(time.Second))
	p.StartNode(getNodeName(second))
}

// interruptCatchUp cuts the power of either server while the former primary rejoins.
func (p *pair) interruptCatchUp() {
	p.replacePrimary(p.KillNode, p.StartNode)
	time.Sleep(rand.N(500 * time.Millisecond))
	node := getNodeName([]int{p.primary, p.standby}[rand.N(2)])
	p.CutPower(node)
	p.StartNode(node)
}
