package admission

import "time"

const (
	// totalShare of a Budget's capacity is the most that background work and all other users take together.
	// The rest absorbs the clients' bursts.
	totalShare = 0.8
	// minShare of the capacity is admitted however much the others use. It is a move's share of a hard disk.
	minShare = 0.15
	// usageInterval is the least time between two calls of Budget.ReadUsage.
	usageInterval = 5 * time.Millisecond
	// usageWindow is how long the others' use delays background work. Linux enforces a volume's limit over this period.
	usageWindow = 100 * time.Millisecond
)

// TransferLateness is the Resource.MaxLateness of links and volumes. It is what a starved virtual machine
// waits for a core, and the part of a volume's usageWindow that totalShare leaves.
const TransferLateness = 20 * time.Millisecond

// Budget describes a resource whose capacity is known. Its owner chooses the unit of cost.
type Budget struct {
	// Name is shown to the operator.
	Name string
	// Capacity is the cost per second that the resource serves.
	Capacity float64
	// MaxShare of Capacity is admitted while nothing else uses the resource. Zero selects the highest, totalShare.
	MaxShare float64
	// ReadUsage returns the total cost that the resource has served, for any user. It may be nil.
	ReadUsage func() float64
}

// budgetAccount charges background work for the use of a resource that did not pass its Gate.
type budgetAccount struct {
	Budget
	usage     float64
	usageTime time.Time
	// pendingCost was admitted, and has not appeared in the usage yet.
	pendingCost float64
	// debt is the others' use beyond what the Gate's rate leaves of totalShare.
	debt float64
	// maxPayment is the debt that the next piece may wait for, so that the rate stays above minShare.
	maxPayment float64
}

// NewBudgetSibling returns a Gate that admits a fixed share of budget's capacity, less what others use beyond the rest
// of totalShare. It ignores RecordDelay, and has the same clients as g.
func (g *Gate) NewBudgetSibling(budget Budget) *Gate {
	if budget.MaxShare == 0 {
		budget.MaxShare = totalShare
	}
	return &Gate{
		resource: Resource{Name: budget.Name, MaxLateness: TransferLateness}, nodeState: g.nodeState,
		rate: budget.MaxShare * budget.Capacity, account: &budgetAccount{Budget: budget},
	}
}

// recordPiece takes an admitted piece, and the part of its cost that its class pays.
func (a *budgetAccount) recordPiece(cost, chargedCost float64) {
	a.pendingCost = min(a.pendingCost+cost, cost+a.Capacity*usageWindow.Seconds())
	a.maxPayment = chargedCost * (a.MaxShare/minShare - 1)
}

// takePayment returns the debt that the next piece waits for, and whether the floor has kept it from waiting for more.
func (a *budgetAccount) takePayment(now time.Time) (payment float64, isAtFloor bool) {
	if elapsed := now.Sub(a.usageTime); a.ReadUsage != nil && elapsed >= usageInterval {
		usage := a.ReadUsage()
		increase := max(usage-a.usage, 0)
		ownCost := min(increase, a.pendingCost)
		a.usage, a.usageTime, a.pendingCost = usage, now, a.pendingCost-ownCost
		excess := increase - ownCost - (totalShare-a.MaxShare)*a.Capacity*elapsed.Seconds()
		// After an idle period, only its last usageWindow counts.
		excess *= min(1, float64(usageWindow)/float64(elapsed))
		a.debt = min(max(a.debt+excess, 0), 2*a.Capacity*usageWindow.Seconds())
	}
	payment = min(a.debt, a.maxPayment)
	a.debt, a.maxPayment = a.debt-payment, a.maxPayment-payment
	return payment, a.debt > a.Capacity*usageWindow.Seconds()
}
