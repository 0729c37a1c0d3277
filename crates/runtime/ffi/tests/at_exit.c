/* Reports from an exit handler why a join failed, and fails another there. */

#include <stdio.h>
#include <stdlib.h>

#include "meshline.h"

static void report(void) {
  fprintf(stderr, "%s\n", meshline_last_error());
  if (!meshline_join_with_window("{}", NULL, 0, 0)) fprintf(stderr, "%s\n", meshline_last_error());
}

int main(void) { return meshline_join("{", NULL) || atexit(report); }
