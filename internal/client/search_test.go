package client

// SearchBeneath is for tests outside the package.
var SearchBeneath = (*Client).searchBeneath
