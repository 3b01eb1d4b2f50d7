package fusedev

// GetMountpoint returns where the connection is mounted.
func (c *Connection) GetMountpoint() string { return c.options.Mountpoint }
