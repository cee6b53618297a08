package admission

// SetCapacity changes the capacity of a Budget.
func (g *Gate) SetCapacity(capacity float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.account.Capacity, g.rate = capacity, g.account.MaxShare*capacity
}
