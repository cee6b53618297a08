package wait

// OnceError is sync.OnceValue for a function that blocks. Its other callers wait on a channel, because simulated time stops while a goroutine waits for a mutex.
func OnceError(run func() error) func() error {
	first, done := make(chan struct{}, 1), make(chan struct{})
	var err error
	return func() error {
		select {
		case first <- struct{}{}:
			defer close(done)
			err = run()
		case <-done:
		}
		return err
	}
}
