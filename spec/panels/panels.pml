/* The two rules that order panels' writes. Each has a model of its own. */

#ifdef SETPOINTS
#include "setpoints.pml"
#else
#include "panel_starts.pml"
#endif
