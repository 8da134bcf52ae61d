/** Measures the slots, and plans and runs moves between groups. */
@NullMarked
package io.rejoindb.admin.slots;

import org.jspecify.annotations.NullMarked;
