package client

// OnNewOwner has learn called after any mount has changed the root's owner, and before that call returns.
func (c *Client) OnNewOwner(learn func()) { c.newOwner.Store(&learn) }

func (c *Client) learnOwner() {
	if learn := c.newOwner.Load(); learn != nil {
		(*learn)()
	}
}
