package check

var GiveUp = giveUp
